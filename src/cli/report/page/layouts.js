// The owner of each tile. A 3-D grid is shown as its planes of tiles, side by side, and so are
// the members.

const MAX_OWNERS_LISTED = 64;
const PLANE_GAP = 10;
const CAPTION = 18;

// Steps of the golden angle keep nodes that joined together far apart in hue.
const colourOf = (node) => `hsl(${(node * 137.508 + 205) % 360} 58% ${[58, 72, 46][node % 3]}%)`;

function ownersOf(layout) {
  const owners = [];
  for (let i = 0; i < layout.runs.length; i += 2) {
    for (let left = layout.runs[i + 1]; left > 0; --left) owners.push(layout.runs[i]);
  }
  return owners;
}

class Layouts {
  constructor() {
    this.shown = data.layouts.shown;
    this.slider = Object.assign(byId("epoch"), { max: this.shown.length - 1, value: this.shown.length - 1 });
    [this.nx, this.ny = 1, this.planesInMember = 1] = data.job.tiles;
    this.nz = this.planesInMember * Math.max(1, data.job.members);
    this.slider.oninput = byId("only-moved").oninput = () => this.draw();
    window.addEventListener("resize", () => this.draw());
    byId("tiles").onpointermove = (event) => this.describeTileAt(event.offsetX, event.offsetY);
    this.draw();
  }

  /** Or the next that the page has. */
  select(number) {
    const index = this.shown.findIndex((layout) => layout.number >= number);
    if (index >= 0) this.slider.value = index;
    this.draw();
  }

  /** Picks the largest cell at which the planes fit in about a screen. */
  arrange(width) {
    for (this.cell = 36; ; --this.cell) {
      this.plane = { width: this.nx * this.cell + PLANE_GAP, height: this.ny * this.cell + CAPTION + 4 };
      this.inRow = Math.max(1, Math.floor(width / this.plane.width));
      const height = Math.ceil(this.nz / this.inRow) * this.plane.height;
      if (this.cell === 1 || (height <= 520 && this.plane.width <= width)) return height;
    }
  }

  cornerOf(z) {
    return [(z % this.inRow) * this.plane.width, Math.floor(z / this.inRow) * this.plane.height + CAPTION];
  }

  captionOf(plane) {
    const z = plane % this.planesInMember;
    return data.job.members > 0 && z === 0 ? `m ${plane / this.planesInMember}` : `z ${z}`;
  }

  draw() {
    const index = this.slider.valueAsNumber;
    this.owners = ownersOf(this.shown[index]);
    const before = ownersOf(this.shown[Math.max(0, index - 1)]);
    const moved = this.owners.map((owner, tile) => owner !== before[tile]);
    const width = byId("layouts").clientWidth;
    const context = freshContext(byId("tiles"), width, this.arrange(width));
    const side = this.cell - (this.cell > 5 ? 1 : 0);
    const dimsTheRest = byId("only-moved").checked;
    for (let z = 0, tile = 0; z < this.nz; ++z) {
      const [left, top] = this.cornerOf(z);
      Object.assign(context, { fillStyle: "#5a6672", globalAlpha: 1 });
      if (this.nz > 1) context.fillText(this.captionOf(z), left, top - 5, this.plane.width - 2);
      for (let y = 0; y < this.ny; ++y) {
        for (let x = 0; x < this.nx; ++x, ++tile) {
          context.fillStyle = colourOf(this.owners[tile]);
          context.globalAlpha = dimsTheRest && !moved[tile] ? 0.15 : 1;
          context.fillRect(left + x * this.cell, top + y * this.cell, side, side);
        }
      }
    }
    this.describe(index, moved.filter(Boolean).length);
  }

  describe(index, moved) {
    const { number } = this.shown[index];
    const tiles = new Map();
    for (const owner of this.owners) tiles.set(owner, (tiles.get(owner) ?? 0) + 1);
    const start = marks.findLast((mark) => mark.layout === number);
    const parts = [`Layout ${number}: ${counted(this.owners.length, "tile")} on ${counted(tiles.size, "node")}`];
    if (start) parts.push(`from step ${count(start.step)}, at ${clockText(start.t)}`);
    if (index > 0) parts.push(`${count(moved)} moved since layout ${this.shown[index - 1].number}`);
    if (this.shown.length < data.layouts.kept) {
      parts.push(`this page has room for ${count(this.shown.length)} of ${count(data.layouts.kept)} layouts`);
    }
    byId("epoch-text").textContent = `${parts.join("; ")}.`;
    byId("tile-text").textContent = "Point at a tile to see its owner.";
    const listed = tiles.size > MAX_OWNERS_LISTED ? [] : [...tiles].sort((a, b) => a[0] - b[0]);
    byId("owners").replaceChildren(
      ...listed.map(([node, owned]) => swatch(colourOf(node), `${data.layouts.names[node]} (${owned})`)));
  }

  describeTileAt(px, py) {
    const column = Math.floor(px / this.plane.width);
    const z = Math.floor(py / this.plane.height) * this.inRow + column;
    const [left, top] = this.cornerOf(z);
    const [x, y] = [px - left, py - top].map((offset) => Math.floor(offset / this.cell));
    if (column >= this.inRow || x >= this.nx || y < 0 || y >= this.ny || z >= this.nz) return;
    const tile = x + this.nx * (y + this.ny * z);
    const member = data.job.members > 0 ? ` of member ${Math.floor(z / this.planesInMember)}` : "";
    byId("tile-text").textContent =
      `Tile ${tile} (${x}, ${y}, ${z % this.planesInMember})${member} belongs to ${data.layouts.names[this.owners[tile]]}.`;
  }
}
