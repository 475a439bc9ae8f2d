# For the Prometheus Operator. It is not in kustomization.yaml, since its kind may not be installed.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: weir
spec:
  selector:
    matchLabels: {app: weir}
  jobLabel: app
  podMetricsEndpoints:
    - {port: monitoring, interval: 15s}
