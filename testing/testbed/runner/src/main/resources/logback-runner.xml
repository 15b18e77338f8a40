<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss} %msg%n</pattern>
    </encoder>
  </appender>
  <!-- The Kafka clients warn of every retry, and the testbed kills brokers on purpose. -->
  <logger name="org.apache.kafka" level="ERROR"/>
  <!-- It logs an error while a new topic is not yet known to every broker. -->
  <logger name="org.apache.kafka.clients.admin" level="OFF"/>
  <root level="INFO">
    <appender-ref ref="console"/>
  </root>
</configuration>
