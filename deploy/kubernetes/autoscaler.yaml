# Keeps as many nodes as would meet the target. It needs an adapter, such as prometheus-adapter,
# that serves weir_cpus_needed as a metric of pods. Remove "replicas" from nodes.yaml when you use it.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: weir-node
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: weir-node}
  minReplicas: 3
  maxReplicas: 24
  metrics:
    - type: Pods
      pods:
        metric: {name: weir_cpus_needed}
        # 60% of a pod's two cores, so that two zones of three can carry the load.
        target: {type: AverageValue, averageValue: 1200m}
  behavior:
    scaleUp:
      stabilizationWindowSeconds: 0
      policies:
        - {type: Percent, value: 400, periodSeconds: 60}
    # Nodes that a burst brought then recount it, and are warm if it comes back.
    scaleDown:
      stabilizationWindowSeconds: 600
      policies:
        - {type: Pods, value: 1, periodSeconds: 30}
