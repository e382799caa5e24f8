// A QR code as an SVG element.
import { encode } from "../third_party/uqr.js";

// A whole number keeps the edges sharp.
const pixelsPerModule = 3;

// It is black on white in any colour scheme, and has the margin of four modules that scanners expect.
export function qrCode(text, label) {
  const { size, data } = encode(text, { border: 4 });
  const squares = data.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : "")));
  const side = size * pixelsPerModule;
  return svg("svg", { viewBox: `0 0 ${size} ${size}`, width: side, height: side, role: "img", "aria-label": label, "shape-rendering": "crispEdges" },
    svg("rect", { width: size, height: size, fill: "#fff" }),
    svg("path", { d: squares.join(""), fill: "#000" }));
}

function svg(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}
