# A shop, on port 30090 of every machine.
#
#   frontend (nginx) --/products--> catalog --> db (PostgreSQL)
#                    --/orders----> orders ---> catalog, db
apiVersion: v1
kind: Namespace
metadata: {name: shop}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: settings, namespace: shop}
data: {CATALOG_URL: "http://catalog", PGHOST: db, PGDATABASE: shop, PGUSER: shop}
---
apiVersion: v1
kind: Secret
metadata: {name: db, namespace: shop}
stringData: {password: not-a-secret}
---
apiVersion: v1
kind: ConfigMap
metadata: {name: schema, namespace: shop}
data:
  schema.sql: |
    CREATE TABLE products (id serial PRIMARY KEY, name text NOT NULL, price_cents int NOT NULL);
    CREATE TABLE orders (
      id serial PRIMARY KEY,
      product int NOT NULL REFERENCES products,
      quantity int NOT NULL,
      total_cents int NOT NULL
    );
    INSERT INTO products (name, price_cents) VALUES ('axe', 4500), ('saw', 2900), ('twine', 350);
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: shop-db}
spec:
  capacity: {storage: 1Gi}
  accessModes: [ReadWriteOnce]
  claimRef: {name: data-db-0, namespace: shop}
  local: {path: /srv/shop-db}
  nodeAffinity:
    required:
      nodeSelectorTerms:
        - matchExpressions: [{key: kubernetes.io/hostname, operator: In, values: [m4]}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: db, namespace: shop}
spec:
  serviceName: db
  selector: {matchLabels: {app: db}}
  template:
    metadata: {labels: {app: db}}
    spec:
      containers:
        - name: db
          image: postgres:17
          env:
            - {name: POSTGRES_DB, value: shop}
            - {name: POSTGRES_USER, value: shop}
            - {name: POSTGRES_PASSWORD, valueFrom: {secretKeyRef: {name: db, key: password}}}
          readinessProbe: {tcpSocket: {port: 5432}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/postgresql/data}
            - {name: schema, mountPath: /initdb.d}
      volumes: [{name: schema, configMap: {name: schema}}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
---
apiVersion: v1
kind: Service
metadata: {name: db, namespace: shop}
spec:
  clusterIP: None
  selector: {app: db}
  ports: [{port: 5432}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: catalog, namespace: shop}
spec:
  replicas: 1
  selector: {matchLabels: {app: catalog}}
  template:
    metadata: {labels: {app: catalog}}
    spec:
      containers:
        - name: catalog
          image: shop:1
          command: [python3, /app/catalog.py]
          envFrom: [{configMapRef: {name: settings}}]
          env: [{name: PGPASSWORD, valueFrom: {secretKeyRef: {name: db, key: password}}}]
          readinessProbe: {httpGet: {path: /healthz, port: 8080}, timeoutSeconds: 5}
---
apiVersion: v1
kind: Service
metadata: {name: catalog, namespace: shop}
spec:
  selector: {app: catalog}
  ports: [{port: 80, targetPort: 8080}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: orders, namespace: shop}
spec:
  replicas: 2
  selector: {matchLabels: {app: orders}}
  template:
    metadata: {labels: {app: orders}}
    spec:
      containers:
        - name: orders
          image: shop:1
          command: [python3, /app/orders.py]
          envFrom: [{configMapRef: {name: settings}}]
          env: [{name: PGPASSWORD, valueFrom: {secretKeyRef: {name: db, key: password}}}]
          readinessProbe: {httpGet: {path: /healthz, port: 8080}, timeoutSeconds: 5}
---
apiVersion: v1
kind: Service
metadata: {name: orders, namespace: shop}
spec:
  selector: {app: orders}
  ports: [{port: 80, targetPort: 8080}]
---
apiVersion: v1
kind: ConfigMap
metadata: {name: frontend, namespace: shop}
data:
  nginx.conf: |
    error_log stderr;
    events {}
    http {
      access_log /dev/stdout;
      resolver 10.96.0.10 ipv6=off;
      server {
        listen 80;
        # With a variable in the address, nginx resolves it for a request, and not once at its start.
        location ~ ^/products { proxy_pass http://catalog.shop.svc.cluster.local$request_uri; }
        location ~ ^/orders { proxy_pass http://orders.shop.svc.cluster.local$request_uri; }
        location / { return 404; }
      }
    }
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: frontend, namespace: shop}
spec:
  replicas: 2
  selector: {matchLabels: {app: frontend}}
  template:
    metadata: {labels: {app: frontend}}
    spec:
      containers:
        - {name: frontend, image: "nginx:1", volumeMounts: [{name: config, mountPath: /etc/nginx}]}
      volumes: [{name: config, configMap: {name: frontend}}]
---
apiVersion: v1
kind: Service
metadata: {name: frontend, namespace: shop}
spec:
  type: NodePort
  selector: {app: frontend}
  ports: [{port: 80, nodePort: 30090}]
