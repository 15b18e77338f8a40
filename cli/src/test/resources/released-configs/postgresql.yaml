cluster: shop
source:
  connector: postgresql
  options: {url: "jdbc:postgresql://primary/shop?sslrootcert=/etc/catchup/db.crt", user: catchup, password: "${env:PGPASSWORD}", table: orders}
views:
  replica: {watermark: contiguous}
copies:
  - view: replica
    connector: postgresql
    options:
      url: jdbc:postgresql://replica/shop?sslrootcert=/etc/catchup/db.crt
      user: catchup
      password: ${env:PGPASSWORD}
      table: orders
      watermark_source: subscription
