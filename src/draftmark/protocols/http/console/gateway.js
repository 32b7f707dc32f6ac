// Requests to the HTTP interface.

import { preserveDigits } from "./cells.js";
import { getElement } from "./elements.js";

export const getToken = () => sessionStorage.getItem("token") ?? getElement("token").value.trim();

export async function callGateway(path, body, signal) {
  if (!getToken()) throw new Error("Sign in with the token from cluster.json, or with name:password.");
  const token = new TextEncoder().encode(getToken());
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${String.fromCharCode(...token)}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
    signal,
  });
  const result = JSON.parse(await response.text(), preserveDigits);
  if (!response.ok) throw new Error(result.error.message);
  return result;
}
