package dev.catchup.testbed.runner.clock;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.nio.charset.StandardCharsets;
import java.security.ProtectionDomain;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes the result of every wall clock read through {@link ClockAgent#addOffset}. The call sites
 * are rewritten, because the clock methods themselves are native.
 */
final class ClockCallRewriter implements ClassFileTransformer {
  private static final Set<String> JDK_CLOCK_CLASSES =
      Set.of(
          "java/time/Clock$SystemClock",
          "java/time/Clock$SystemInstantSource",
          "java/time/Clock$TickClock",
          "java/time/Instant",
          "java/util/Date",
          "java/util/GregorianCalendar");
  private static final Set<String> CLOCK_METHODS =
      Set.of(
          "java/lang/System.currentTimeMillis",
          "java/time/Clock.currentInstant",
          "java/time/Clock$SystemClock.currentInstant");
  private static final ClassDesc AGENT_CLASS = ClassDesc.of(ClockAgent.class.getName());

  /** Generating stack maps would load classes; the original ones remain valid and are copied. */
  private final ClassFile classFiles = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  static boolean isJdkClockClass(String className) {
    return JDK_CLOCK_CLASSES.contains(className);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String className,
      @Nullable Class<?> redefinedClass,
      @Nullable ProtectionDomain domain,
      byte[] classBytes) {
    boolean isJdkClockClass = className != null && isJdkClockClass(className);
    if (!isJdkClockClass
        && (loader == null
            || !new String(classBytes, StandardCharsets.ISO_8859_1)
                .contains("currentTimeMillis"))) {
      return null;
    }
    ClassModel model = classFiles.parse(classBytes);
    return classFiles.transformClass(
        model, ClassTransform.transformingMethods(ClockCallRewriter::rewriteMethodElement));
  }

  private static void rewriteMethodElement(MethodBuilder method, MethodElement element) {
    if (element instanceof CodeModel code) {
      method.withCode(
          builder -> {
            code.forEach(codeElement -> rewriteCodeElement(builder, codeElement));
            code.findAttribute(Attributes.stackMapTable()).ifPresent(builder::with);
          });
    } else {
      method.with(element);
    }
  }

  private static void rewriteCodeElement(CodeBuilder builder, CodeElement element) {
    builder.with(element);
    if (element instanceof InvokeInstruction call
        && CLOCK_METHODS.contains(
            call.owner().asInternalName() + "." + call.name().stringValue())) {
      ClassDesc timeType = call.typeSymbol().returnType();
      builder.invokestatic(AGENT_CLASS, "addOffset", MethodTypeDesc.of(timeType, timeType));
    }
  }
}
