// The kinds by which an account joins or leaves a home, and by which a home's keeper admits or removes one.

import type { Kind } from "./kind.js";

const homeKind = (name: string, code: number) =>
  ({
    name,
    code,
    legs: ({ payer, payee }) => [{ from: payer, to: payee, amount: "0", type: "noted" }],
  }) satisfies Kind;

export const setHomeKind = homeKind("set_home", 40);
export const admitKind = homeKind("admit_to_home", 41);
export const removeKind = homeKind("remove_from_home", 42);
