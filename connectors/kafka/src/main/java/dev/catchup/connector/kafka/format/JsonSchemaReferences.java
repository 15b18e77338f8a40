package dev.catchup.connector.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Resolves references among the files of a JSON Schema, by name, ID, anchor or pointer. */
final class JsonSchemaReferences {
  /** A file, or a schema with an ID of its own, and the anchors within it. */
  private record Resource(String uri, JsonNode root, Map<String, JsonNode> schemasByAnchor) {}

  private final Map<String, Resource> resourcesByUri = new HashMap<>();
  private final IdentityHashMap<JsonNode, Resource> resourcesBySchema = new IdentityHashMap<>();

  /** Returns the schema of {@code file}. */
  JsonNode addFile(SchemaFile file) {
    JsonNode root = MessageParser.JSON.readTree(file.text());
    Resource resource = new Resource(file.name(), root, new HashMap<>());
    addSchemas(root, resource);
    resourcesByUri.put(resolveUri("", file.name()), resourcesBySchema.getOrDefault(root, resource));
    return root;
  }

  /** Returns a missing node if {@code reference}, a keyword of {@code schema}, names nothing. */
  JsonNode findTarget(JsonNode schema, String reference) {
    String[] parts = reference.split("#", 2);
    Resource resource = resourcesBySchema.get(schema);
    if (resource != null && !parts[0].isEmpty()) {
      // A registry names a file by the text of the references to it.
      resource =
          resourcesByUri.getOrDefault(
              resolveUri("", parts[0]), resourcesByUri.get(resolveUri(resource.uri(), parts[0])));
    }
    String fragment =
        URLDecoder.decode(parts.length == 2 ? parts[1].replace("+", "%2B") : "", UTF_8);
    if (resource == null) {
      return MissingNode.getInstance();
    }
    return fragment.isEmpty() || fragment.startsWith("/")
        ? resource.root().at(fragment)
        : resource.schemasByAnchor().getOrDefault(fragment, MissingNode.getInstance());
  }

  private void addSchemas(JsonNode node, Resource parent) {
    // Draft 4 has "id", and before 2019 an anchor is the fragment of an ID.
    String[] id = readText(node, node.has("$id") ? "$id" : "id").split("#", 2);
    Resource resource = parent;
    if (!id[0].isEmpty()) {
      resource = new Resource(resolveUri(parent.uri(), id[0]), node, new HashMap<>());
      resourcesByUri.putIfAbsent(resource.uri(), resource);
    }
    for (String anchor :
        List.of(
            id.length == 2 ? id[1] : "",
            readText(node, "$anchor"),
            readText(node, "$dynamicAnchor"))) {
      resource.schemasByAnchor().putIfAbsent(anchor, node);
    }
    resourcesBySchema.put(node, resource);
    for (JsonNode child : node) {
      if (child.isContainer()) {
        addSchemas(child, resource);
      }
    }
  }

  private static String readText(JsonNode node, String keyword) {
    return node.path(keyword).isString() ? node.get(keyword).stringValue() : "";
  }

  private static String resolveUri(String base, String reference) {
    try {
      URI uri = new URI(reference);
      return (base.isEmpty() ? uri : new URI(base).resolve(uri)).normalize().toString();
    } catch (URISyntaxException _) {
      return reference;
    }
  }
}
