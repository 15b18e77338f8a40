<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.catchup</groupId>
    <artifactId>catchup-parent</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>catchup-cli</artifactId>
  <description>The catchup command</description>

  <dependencies>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-config</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-agent</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-monitor</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-connector-kafka</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-connector-rocksdb</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-connector-lucene</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-connector-postgresql</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>jul-to-slf4j</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.catchup</groupId>
      <artifactId>catchup-agent</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
