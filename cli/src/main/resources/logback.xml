<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <!-- Applies the levels below to java.util.logging, which gRPC and Lucene use. -->
  <contextListener class="ch.qos.logback.classic.jul.LevelChangePropagator">
    <resetJUL>true</resetJUL>
  </contextListener>

  <conversionRule conversionWord="redact" class="dev.catchup.cli.server.RedactingConverter"/>

  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- A message can hold users' text, which must not forge a line or control a terminal. -->
      <pattern>%d{"yyyy-MM-dd'T'HH:mm:ss.SSSXXX", UTC} %-5level [%thread] %logger{0}: %redact(%replace(%msg){'\p{Cc}', ' '}%n%ex){}%nopex</pattern>
    </encoder>
  </appender>

  <logger name="dev.catchup" level="${CATCHUP_LOG_LEVEL:-INFO}"/>

  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
