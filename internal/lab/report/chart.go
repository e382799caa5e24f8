package report

import (
	"bytes"
	"image/color"
	"math"
	"slices"

	"github.com/dustin/go-humanize"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	width, height = 660, 290 // points
	legendWidth   = 100
	// The promised p99 waits, in milliseconds.
	paidTarget, finalTarget = 300, 1000
)

var (
	rust  = color.NRGBA{0xc2, 0x50, 0x1e, 0xff}
	blue  = color.NRGBA{0x2b, 0x63, 0xc6, 0xff}
	green = color.NRGBA{0x1a, 0x85, 0x57, 0xff}
	grey  = color.NRGBA{0x80, 0x85, 0x8d, 0xff}
	red   = color.NRGBA{0xc4, 0x26, 0x2e, 0xff}
	wash  = color.NRGBA{0xc4, 0x26, 0x2e, 0x16}
	rule  = color.NRGBA{0xd8, 0xd5, 0xce, 0xff}
)

// A chart is waits in milliseconds over something that runs from 0 to right.
type chart struct {
	title, across string
	right         float64
	series        []line
	bands         []band
	dots          bool
}

// A line's waits may be infinite.
type line struct {
	name   string
	colour color.Color
	points plotter.XYs
}

// A band marks a fault.
type band struct {
	name        string
	from, until float64
}

func newChart(title, across string) *chart { return &chart{title: title, across: across} }

func (c *chart) svg() ([]byte, error) {
	p := c.frame()
	for row, b := range c.bands {
		p.Add(bandPlotter{b, row})
	}
	for _, l := range c.series {
		if err := c.trace(p, l); err != nil {
			return nil, err
		}
	}
	p.Legend.Add("targets", target(p, paidTarget, rust))
	target(p, finalTarget, blue)
	if slices.ContainsFunc(c.series, func(l line) bool { return slices.ContainsFunc(l.points, never) }) {
		p.Legend.Add("never", &plotter.Scatter{GlyphStyle: neverGlyph(color.Black)})
	}

	canvas := vgsvg.New(width, height)
	whole := draw.New(canvas)
	whole.SetColor(color.White)
	whole.Fill(whole.Rectangle.Path())
	p.Draw(draw.Crop(whole, 8, -legendWidth, 6, -8))
	var image bytes.Buffer
	_, err := canvas.WriteTo(&image)
	// Few people have the font that the library measures with, but most have one of the same widths.
	return bytes.ReplaceAll(image.Bytes(), []byte("font-family:Liberation Sans"), []byte("font-family:Liberation Sans,Arial,sans-serif")), err
}

// frame returns the empty plot, tall enough for every finite wait and for the faults' names above them.
func (c *chart) frame() *plot.Plot {
	highest := float64(finalTarget)
	for _, l := range c.series {
		for _, point := range l.points {
			if !never(point) {
				highest = max(highest, point.Y)
			}
		}
	}
	p := plot.New()
	p.Title.Text, p.Title.Padding, p.Title.TextStyle.Font = c.title, 10, sans(12)
	p.X.Label.Text, p.X.Min, p.X.Max = c.across, 0, max(c.right, 1)
	p.Y.Label.Text, p.Y.Min, p.Y.Max = "wait from send to shop, ms", 0, highest*(1.08+0.07*float64(min(len(c.bands), bandRows)))
	for _, axis := range []*plot.Axis{&p.X, &p.Y} {
		axis.Label.TextStyle.Font, axis.Tick.Label.Font, axis.Label.Padding = sans(10), sans(9), 6
		axis.Color, axis.Tick.Color, axis.Tick.Length, axis.Padding = grey, grey, 4, 0
		axis.Tick.Marker = plot.TickerFunc(roundTicks)
	}
	p.Legend.TextStyle.Font, p.Legend.Top, p.Legend.Padding, p.Legend.XOffs = sans(10), true, 5, legendWidth-10
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = nil, rule
	p.Add(grid)
	return p
}

// trace draws a line. It breaks at an infinite wait, which gets a mark at the top.
func (c *chart) trace(p *plot.Plot, l line) error {
	style := draw.LineStyle{Color: l.colour, Width: 1.5}
	var finite plotter.XYs
	for i, point := range l.points {
		if never(point) {
			p.Add(&plotter.Scatter{XYs: plotter.XYs{{X: point.X, Y: p.Y.Max}}, GlyphStyle: neverGlyph(l.colour)})
		} else {
			finite = append(finite, point)
		}
		if len(finite) == 0 || !never(point) && i < len(l.points)-1 {
			continue
		}
		stretch, dots, err := plotter.NewLinePoints(finite)
		if err != nil {
			return err
		}
		stretch.LineStyle, dots.GlyphStyle = style, draw.GlyphStyle{Color: l.colour, Radius: 2.5, Shape: draw.CircleGlyph{}}
		if p.Add(stretch); c.dots || len(finite) == 1 {
			p.Add(dots)
		}
		finite = nil
	}
	if len(l.points) > 0 {
		p.Legend.Add(l.name, &plotter.Line{LineStyle: style})
	}
	return nil
}

func never(point plotter.XY) bool { return math.IsInf(point.Y, 1) }

func neverGlyph(colour color.Color) draw.GlyphStyle {
	return draw.GlyphStyle{Color: colour, Radius: 3.5, Shape: draw.PyramidGlyph{}}
}

func target(p *plot.Plot, wait float64, colour color.Color) *plotter.Line {
	level := &plotter.Line{
		XYs:       plotter.XYs{{X: p.X.Min, Y: wait}, {X: p.X.Max, Y: wait}},
		LineStyle: draw.LineStyle{Color: colour, Width: 0.8, Dashes: []vg.Length{4, 3}},
	}
	p.Add(level)
	return level
}

// bandRows is how many rows the faults' names take in turn, so that neighbours do not collide.
const bandRows = 3

type bandPlotter struct {
	band
	row int
}

// Plot implements plot.Plotter.
func (b bandPlotter) Plot(c draw.Canvas, p *plot.Plot) {
	x, _ := p.Transforms(&c)
	from, until := x(min(b.from, p.X.Max)), x(min(b.until, p.X.Max))
	c.FillPolygon(wash, []vg.Point{{X: from, Y: c.Min.Y}, {X: until, Y: c.Min.Y}, {X: until, Y: c.Max.Y}, {X: from, Y: c.Max.Y}})
	c.StrokeLine2(draw.LineStyle{Color: red, Width: 0.8}, from, c.Min.Y, from, c.Max.Y)
	style := text.Style{Color: red, Font: sans(9), YAlign: text.YTop, Handler: p.TextHandler}
	c.FillText(style, vg.Point{X: min(from+3, c.Max.X-style.Width(b.name)), Y: c.Max.Y - vg.Length(4+11*(b.row%bandRows))}, b.name)
}

// roundTicks gives up to ten ticks from zero, a multiple of 1, 2 or 5 times a power of ten apart.
func roundTicks(_, highest float64) (ticks []plot.Tick) {
	step := 1.0
	for i := 0; highest/step > 9; i++ {
		step *= [...]float64{2, 2.5, 2}[i%3]
	}
	for at := 0.0; at <= highest; at += step {
		ticks = append(ticks, plot.Tick{Value: at, Label: number(at)})
	}
	return ticks
}

func sans(size font.Length) font.Font {
	return font.Font{Typeface: "Liberation", Variant: "Sans", Size: size}
}

func number(x float64) string { return humanize.Commaf(math.Round(x)) }
