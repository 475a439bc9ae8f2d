/** Makes sure that a transactional record is read as committed only once its marker says so. */
package dev.weir.kafka.commit;
