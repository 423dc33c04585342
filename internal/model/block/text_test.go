package block_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
)

func oneOf(r *rand.Rand, texts ...string) string { return texts[r.IntN(len(texts))] }

func timeOf(r *rand.Rand, n int) time.Time {
	return time.UnixMilli(1_800_000_000_000 + int64(n)*10_000 + r.Int64N(900)).UTC()
}

// textShapes are values of the kinds that devices and servers send.
var textShapes = map[string]func(r *rand.Rand, n int) string{
	"sensor": func(r *rand.Rand, n int) string {
		return fmt.Sprintf(`{"Time":"%s","BME280":{"Temperature":%v,"Humidity":%v,"Pressure":%v},"rssi":%d,"TempUnit":"C"}`,
			timeOf(r, n).Format("2006-01-02T15:04:05.000Z"), float64(r.IntN(60)-20)/10, float64(4000+n+r.IntN(50))/100, float64(10130+r.IntN(9))/10, -60-r.IntN(50))
	},
	"optional": func(r *rand.Rand, n int) string {
		return fmt.Sprintf(`{"_type":"location","lat":%v,"lon":%v,%s"conn":"%s","charging":%v,"tst":%d}`, float64(48_137_154+n*31+r.IntN(99))/1e6,
			float64(-11_576_124+n*17+r.IntN(99))/1e6, oneOf(r, "", "", fmt.Sprintf(`"vel":%d,`, r.IntN(90))), oneOf(r, "wifi", "mobile"), r.IntN(20) == 0, timeOf(r, n).Unix())
	},
	"doubles": func(r *rand.Rand, _ int) string {
		return fmt.Sprintf(`{"x": %v, "y": %v, "samples": [%s%d]}`, r.NormFloat64(), r.Float64()*100, strings.Repeat("7, ", r.IntN(4)), r.IntN(999))
	},
	"events": func(r *rand.Rand, n int) string {
		return fmt.Sprintf(`{"id":"%08x-%04x-4%03x-%04x-%012x","level":"%s","msg":"%s","ms":%d,"at":%d}`, r.Uint32(), r.IntN(1<<16), r.IntN(1<<12), r.IntN(1<<16), r.Int64N(1<<48),
			oneOf(r, "info", "info", "info", "warn"), oneOf(r, "door opened", "door closed", "lost the link to gateway "+strconv.Itoa(r.IntN(500))), r.IntN(3000), timeOf(r, n).UnixMicro())
	},
	"access": func(r *rand.Rand, n int) string {
		return fmt.Sprintf(`10.0.%d.%d - - [%s] "GET /%s HTTP/1.1" %s %d`, r.IntN(4), r.IntN(256), timeOf(r, n).Format("02/Jan/2006:15:04:05 -0700"),
			oneOf(r, "", "api/v1/devices", "static/app.js", "api/v1/devices/"+strconv.Itoa(r.IntN(9999))), oneOf(r, "200", "200", "200", "404"), r.IntN(50_000))
	},
}

func textCells(r *rand.Rand, count int, value func(*rand.Rand, int) string) []cell.Cell {
	cells := make([]cell.Cell, count)
	for n := range cells {
		at := timeOf(r, n)
		cells[n] = cell.Cell{Row: fmt.Appendf(nil, "pump-7#%d", at.UnixMilli()), Family: []byte("f"), Value: []byte(value(r, n)), Timestamp: at.UnixMicro(), Kind: cell.Put}
	}
	return cells
}

func textSample(name string, count int) []cell.Cell {
	return textCells(rand.New(rand.NewPCG(1, 2)), count, textShapes[name])
}

// randomText returns items that follow some pattern, with numbers at the edges of what a hole takes, and now and then do not.
func randomText(r *rand.Rand) func(*rand.Rand, int) string {
	some := func(alphabet string, least, most int) func() string {
		return func() string {
			text := make([]byte, least+r.IntN(most-least+1))
			for i := range text {
				text[i] = alphabet[r.IntN(len(alphabet))]
			}
			return string(text)
		}
	}
	pieces, oddOneIn := make([]func() string, 1+r.IntN(9)), 1<<r.IntN(12)
	for i := range pieces {
		alphabet, least := oneOf(r, "0123456789", "0123456789", "0", "09", "0123456789abcdef", "-", ".", `",:.-x `, "éz\xff"), r.IntN(1+r.IntN(21))
		if pieces[i] = some(alphabet, least, least+r.IntN(1+r.IntN(12))); r.IntN(3) == 0 {
			text := oneOf(r, pieces[i](), ".", `","`)
			pieces[i] = func() string { return text }
		}
	}
	return func(*rand.Rand, int) string {
		var item strings.Builder
		for _, piece := range pieces {
			if r.IntN(oddOneIn) == 1 {
				piece = some(`01.-"a`, 0, 3)
			}
			item.WriteString(piece())
		}
		return item.String()
	}
}

func TestTextSurvivesTemplatesAndDictionaries(t *testing.T) {
	r, newest := testkit.Rand(t), 0
	var b, copied block.Block
	for trial := range 4000 {
		cells := textCells(r, 1+r.IntN(120), randomText(r))
		for i, keys, columns := 0, randomText(r), 1+r.IntN(3); i < len(cells) && trial%2 == 0; i++ {
			if cells[i].Row, cells[i].Qualifier = []byte(keys(r, i)), []byte{byte('a' + i%columns)}; i%columns > 0 {
				cells[i].Row = cells[i-1].Row
			}
		}
		if trial%8 == 7 {
			cells = append(randomCells(r), cells[0])
		}
		must(t, b.Open(blocktest.Block(cells).EncodeUpTo(nil, efforts[1+r.IntN(2)], block.Newest)))
		if r.IntN(2) == 0 {
			must(t, b.LoadKeys())
			var last cell.Cell
			if b.Cell(len(cells)-1, &last); cell.Compare(&last, &cells[len(cells)-1]) != 0 {
				t.Fatalf("without its value, the last cell is %v", last)
			}
		}
		must(t, b.Load())
		check(t, &b, cells)
		from := r.IntN(len(cells))
		copied.Reset()
		copied.AddSpan(block.Span{Block: &b, From: from, To: len(cells)})
		check(t, &copied, cells[from:])
		newest += int(b.Version() - block.Version1)
	}
	if newest < 2000 {
		t.Errorf("only %d blocks used the encodings for text", newest)
	}
}

func TestTemplatesShrinkUsualTextAndAreKeptFromEarlierReaders(t *testing.T) {
	for name := range textShapes {
		cells := blocktest.Block(textSample(name, 200))
		first, newest := cells.Encode(nil, block.Small), cells.EncodeUpTo(nil, block.Small, block.Newest)
		if b := new(block.Block); b.OpenWrite(first) != nil || b.OpenWrite(newest) == nil {
			t.Errorf("%s: a write must have the first version, and no other", name)
		}
		if first[0] != 1 || newest[0] != 2 || len(newest) >= len(first) {
			t.Errorf("%s: %d bytes in version %d, and %d in version %d", name, len(first), first[0], len(newest), newest[0])
		}
	}
	if encoded := blocktest.Block(blocktest.Shape(blocktest.Fleet).Rows(1, 0, 200)).EncodeUpTo(nil, block.Small, block.Newest); encoded[0] != 1 {
		t.Errorf("a block without text has version %d", encoded[0])
	}
}

func TestGoldenTextFiles(t *testing.T) {
	for name := range textShapes {
		cells := textSample(name, 40)
		var b block.Block
		must(t, b.Decode(testkit.Golden(t, "testdata/text-"+name+".block", blocktest.Block(cells).EncodeUpTo(nil, block.Small, block.Version2))))
		check(t, &b, cells)
	}
}

func TestHostileTextBlocks(t *testing.T) {
	r := testkit.Rand(t)
	var b block.Block
	for range 1000 {
		encoded := blocktest.Block(textCells(r, 8+r.IntN(20), randomText(r))).EncodeUpTo(nil, block.Fast, block.Newest)
		for body, n := encoded[:len(encoded)-4], 0; n < 40; n++ {
			at := r.IntN(len(body))
			was := body[at]
			body[at] = []byte{0, was + 1, was - 1, byte(r.Uint32())}[r.IntN(4)]
			if decodeHostile(t, &b, body); n%8 > 0 {
				body[at] = was
			}
		}
	}
}

func FuzzDecodeText(f *testing.F) {
	for name := range textShapes {
		encoded := blocktest.Block(textSample(name, 24)).EncodeUpTo(nil, block.Fast, block.Newest)
		f.Add(encoded[:len(encoded)-4])
	}
	f.Fuzz(func(t *testing.T, body []byte) { decodeHostile(t, new(block.Block), body) })
}

func FuzzEncodeText(f *testing.F) {
	f.Add("1.5\n-0.0\n-2\n007\n1e9\n.5\n5.\n999999999.999999999\n123456789012345678")
	f.Add("a=1;b=x\na=2;b=yy\na=3;b=\na=4;b=x\na=5;b=x;\na=;b=x\na=7;b=z\na=f;b=x")
	f.Fuzz(func(t *testing.T, text string) {
		lines := strings.Split(text, "\n")
		cells := textCells(rand.New(rand.NewPCG(1, 2)), len(lines), func(_ *rand.Rand, n int) string { return lines[n] })
		var b block.Block
		must(t, b.Decode(blocktest.Block(cells).EncodeUpTo(nil, block.Fast, block.Newest)))
		check(t, &b, cells)
	})
}

func BenchmarkText(b *testing.B) {
	const rows = 200
	for name := range textShapes {
		cells := blocktest.Block(textSample(name, rows))
		for _, version := range []block.Version{block.Version1, block.Version2} {
			encoded := cells.EncodeUpTo(nil, block.Small, version)
			var decoded block.Block
			for step, do := range map[string]func(){
				"encode": func() { encoded = cells.EncodeUpTo(encoded[:0], block.Small, version) },
				"decode": func() { must(b, decoded.Decode(encoded)) },
			} {
				b.Run(fmt.Sprintf("%s/%s/version=%d", name, step, version), func(b *testing.B) {
					for b.Loop() {
						do()
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rows, "ns/row")
					b.ReportMetric(float64(len(encoded))/rows, "B/row")
				})
			}
		}
	}
}
