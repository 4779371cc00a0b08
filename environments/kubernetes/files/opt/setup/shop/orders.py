"""Takes the shop's orders, at the prices that the catalog gives."""

import json
import os
from urllib.error import HTTPError
from urllib.request import urlopen

from service import Refusal, only, query, serve

CATALOG_URL = os.environ["CATALOG_URL"]


def price_cents(product):
    try:
        with urlopen(f"{CATALOG_URL}/products/{product}", timeout=5) as reply:
            return json.load(reply)["price_cents"]
    except HTTPError as error:
        if error.code == 404:
            raise Refusal(404, "there is no such product") from None
        raise


def place_order(body):
    try:
        order = json.loads(body)
        product, quantity = int(order["product"]), int(order["quantity"])
    except (KeyError, TypeError, ValueError):
        raise Refusal(400, 'expected {"product": NUMBER, "quantity": NUMBER}') from None
    if not 1 <= quantity <= 1000:
        raise Refusal(400, "the quantity must be from 1 to 1000")
    insert = "INSERT INTO orders (product, quantity, total_cents) VALUES (%s, %s, %s) RETURNING *"
    return query(insert, product, quantity, quantity * price_cents(product))[0]


def list_orders():
    return query("SELECT * FROM orders ORDER BY id")


def get_order(number):
    return only(query("SELECT * FROM orders WHERE id = %s", int(number)), "order")


serve({"POST /orders": place_order, "GET /orders": list_orders, r"GET /orders/(\d+)": get_order})
