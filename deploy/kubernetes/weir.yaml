# One pod per machine, each of which runs `weir host run`. docs/deployment.md describes the installation.
apiVersion: v1
kind: Service
metadata:
  name: weir
spec:
  clusterIP: None
  # A node needs its peers, and so these names, to become ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: weir
  ports:
    - {name: client, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weir
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: weir
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weir
spec:
  serviceName: weir
  replicas: 3
  # No pod is ready without the others.
  podManagementPolicy: Parallel
  # A rolling update ignores the budget, and would stop a pod while another is down. Use update-pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      app.kubernetes.io/name: weir
  template:
    metadata:
      labels:
        app.kubernetes.io/name: weir
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 20
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # With local volumes, the budget would let no machine with two pods be drained.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: weir
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: weir
      containers:
        - name: weir
          image: weir:0.5.0
          args:
            - host
            - run
            - --data-dir=/var/lib/weir
            - --name=$(POD_NAME)
            - --host-id=$(MACHINE_NAME)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).weir.$(NAMESPACE).svc
            - --seeds=weir-0.weir.$(NAMESPACE).svc:7400,weir-1.weir.$(NAMESPACE).svc:7400,weir-2.weir.$(NAMESPACE).svc:7400
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
            - {name: MACHINE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Empty unless the API server copies the machine's topology labels to its pods.
            - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          envFrom:
            - secretRef: {name: weir}
          # The limits at the first start determine the pod's number of nodes.
          resources:
            limits: {cpu: 4, memory: 16Gi}
          # The budget relies on this probe, so it waits until every node has
          # caught up, and 10 s more for the metadata log. There is no liveness probe, because
          # `host run` restarts a failed node, and a restart does not help a slow one.
          readinessProbe:
            periodSeconds: 2
            timeoutSeconds: 2
            successThreshold: 6
            failureThreshold: 1
            exec:
              command:
                - bash
                - -ec
                - |
                  for directory in /var/lib/weir/node-*; do
                    ((port = 7401 + 10 * ${directory##*-}))
                    exec 3<>"/dev/tcp/127.0.0.1/$port"
                    printf 'GET /readyz/caught-up HTTP/1.0\r\n\r\n' >&3
                    read -r _ status _ <&3
                    [[ $status == 200 ]]
                  done
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/weir}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # Set storageClassName to a class of local disks.
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 800Gi}
