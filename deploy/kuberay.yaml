# kinmul's workers on Kubernetes, as a RayCluster for the KubeRay operator. docs/ray.md explains it.
# It has not been run on Kubernetes. Tests run its driver, its workers, its options and its probes on plain Ray.
#
# 1. docker build --file deploy/Dockerfile --tag IMAGE . && docker push IMAGE, and put that name in below.
# 2. Give the coordinators, which run elsewhere, the driver's address:
#      kinmul init --out cluster.toml --coordinator s1,s2 --ledger s1,s2,s3 --store s1,s2,s3 \
#          --head kinmul-driver.default.svc.cluster.local \
#          --set external.ray_address=127.0.0.1:6379 --set external.ray_directory=/cache/kinmul \
#          --set worker.memory_bytes=24e9
# 3. kubectl create secret generic kinmul-pool --from-file=cluster.pool.toml
#    kubectl create secret generic kinmul-ray --from-literal=token=$(openssl rand -hex 32)
# 4. kubectl apply -f kuberay.yaml
apiVersion: ray.io/v1
kind: RayCluster
metadata:
  name: kinmul
spec:
  rayVersion: "2.61.0"
  headGroupSpec:
    rayStartParams:
      num-cpus: "0" # kinmul puts no worker on a node without CPUs
      include-dashboard: "false"
      node-manager-port: "6380"
    template:
      metadata:
        labels:
          app: kinmul-driver
      spec:
        shareProcessNamespace: true # the driver finds the head's raylet among the pod's processes
        containers:
          - name: ray-head
            image: IMAGE
            env: &ray-token
              - { name: RAY_AUTH_MODE, value: token }
              - name: RAY_AUTH_TOKEN
                valueFrom:
                  secretKeyRef: { name: kinmul-ray, key: token }
            # KubeRay's own probes ask Ray's dashboard agent, which this image lacks. These ask the raylet.
            readinessProbe: &ready { tcpSocket: { port: 6380 }, periodSeconds: 5 }
            livenessProbe: &alive { tcpSocket: { port: 6380 }, periodSeconds: 10, failureThreshold: 30 }
            resources:
              limits: { cpu: "2", memory: 8Gi }
            volumeMounts:
              - { name: ray, mountPath: /tmp/ray }
          - name: driver
            image: IMAGE
            command: [kinmul, node, head, --name, head-0, --config, /etc/kinmul/cluster.pool.toml, --dir, /tmp/kinmul]
            env: *ray-token
            resources:
              limits: { cpu: "2", memory: 2Gi }
            volumeMounts:
              - { name: ray, mountPath: /tmp/ray }
              - { name: pool, mountPath: /etc/kinmul, readOnly: true }
        volumes:
          - { name: ray, emptyDir: {} }
          - { name: pool, secret: { secretName: kinmul-pool } }
  workerGroupSpecs:
    - groupName: workers
      replicas: 20
      minReplicas: 2
      maxReplicas: 1000
      rayStartParams:
        node-manager-port: "6380"
      template:
        spec:
          containers:
            - name: ray-worker
              image: IMAGE
              env: *ray-token
              readinessProbe: *ready
              livenessProbe: *alive
              resources:
                limits: { cpu: "8", memory: 32Gi }
              volumeMounts:
                - { name: cache, mountPath: /cache }
          volumes:
            - { name: cache, emptyDir: { sizeLimit: 60Gi } }
          # kinmul takes each pod for a machine, so no two may share one.
          affinity:
            podAntiAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                - topologyKey: kubernetes.io/hostname
                  labelSelector:
                    matchLabels: { ray.io/cluster: kinmul, ray.io/node-type: worker }
---
# Headless, so that its name means the head pod's own address, on which the driver listens.
apiVersion: v1
kind: Service
metadata:
  name: kinmul-driver
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app: kinmul-driver
  ports:
    - { name: driver, port: 7101 }
