resources: [nodes.yaml, gateways.yaml, monitoring.yaml]

images:
  - {name: weir, newName: weir, newTag: 0.3.0} # Where you pushed the image.

configMapGenerator:
  - name: weir-kafka
    literals: ["KAFKA_BOOTSTRAP=kafka:9092"]
