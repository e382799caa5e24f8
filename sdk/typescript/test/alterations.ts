/** Yields, with names, copies of a JSON value in which one member is left out, emptied, retyped, changed or added. */
export function* alterations(value: any): Generator<[string, any]> {
  for (const other of [null, {}, [], [value]]) yield [` as ${JSON.stringify(other).slice(0, 4)}`, other];
  if (Array.isArray(value)) {
    yield [" as an object", { ...value }];
    for (const [at, item] of value.entries()) {
      for (const [how, altered] of alterations(item))
        yield [`.${at}${how}`, value.map((v, i) => (i === at ? altered : v))];
    }
  } else if (typeof value === "object") {
    yield [" with a level", { ...value, level: "sealed" }];
    yield [" with a chain", { ...value, chain_id: `0x${"1".repeat(64)}` }];
    for (const name in value) {
      yield [`.${name} left out`, { ...value, [name]: undefined }];
      for (const [how, altered] of alterations(value[name])) yield [`.${name}${how}`, { ...value, [name]: altered }];
    }
  } else {
    const stem = `${value}`.slice(0, -1);
    const others = typeof value === "string" ? [`${stem}1`, `${stem}2`, 1] : [value + 1, 2 ** 50, `${value}`, !value];
    for (const other of others) yield [` as ${JSON.stringify(other)}`, other];
  }
}

export function seeded(state: number): (below: number) => number {
  return (below) => Math.floor(((state = (state * 48_271) % 0x7fff_ffff) / 0x7fff_ffff) * below);
}

/** Returns one alteration of each member, by KESTREL_TEST_SEED. Of a list's items it takes one. */
export function oneForEachMember(value: any): [string, any][] {
  const [random, byMember] = [seeded(Number(process.env.KESTREL_TEST_SEED) || 1), new Map<string, [string, any][]>()];
  for (const way of alterations(value)) {
    const member = way[0].split(" ")[0]!.replaceAll(/\d/g, "");
    byMember.set(member, [...(byMember.get(member) ?? []), way]);
  }
  return [...byMember.values()].map((ways) => ways[random(ways.length)]!);
}
