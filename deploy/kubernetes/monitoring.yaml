# One name for the addresses of all pods, ready or not, for ../prometheus/prometheus.yaml.
apiVersion: v1
kind: Service
metadata:
  name: weir-monitoring
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: weir}
  ports:
    - {name: monitoring, port: 9404, targetPort: monitoring}
