package dev.weir.lab.flink;

import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;

/** Turns every record, valid or not, into exactly one event. */
interface EventDeserializer extends KafkaRecordDeserializationSchema<FlinkAdEvent> {

  @Override
  default TypeInformation<FlinkAdEvent> getProducedType() {
    return Types.POJO(FlinkAdEvent.class);
  }
}
