"""The shop's products and their prices."""

from service import only, query, serve


def list_products():
    return query("SELECT * FROM products ORDER BY id")


def get_product(number):
    return only(query("SELECT * FROM products WHERE id = %s", int(number)), "product")


serve({"GET /products": list_products, r"GET /products/(\d+)": get_product})
