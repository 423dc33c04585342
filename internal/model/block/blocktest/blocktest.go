// Package blocktest makes cells of many shapes, for testing what stores them.
package blocktest

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
)

// Block returns a block of the cells.
func Block(cells []cell.Cell) *block.Block {
	b := new(block.Block)
	for i := range cells {
		b.Add(&cells[i])
	}
	return b
}

// Sort puts cells in order, and drops those that compare equal to another.
func Sort(cells []cell.Cell) []cell.Cell {
	slices.SortStableFunc(cells, func(a, b cell.Cell) int { return cell.Compare(&a, &b) })
	return slices.CompactFunc(cells, func(a, b cell.Cell) bool { return cell.Compare(&a, &b) == 0 })
}

// Equal reports whether two cells are the same in every field.
func Equal(a, b cell.Cell) bool {
	return cell.Compare(&a, &b) == 0 && string(a.Value) == string(b.Value)
}

// Shape returns the cells of the nth row of a device. Rows of one device are in order.
type Shape func(device, n uint64) []cell.Cell

// Rows returns, in order, the rows from <= n < to of each of so many devices.
func (s Shape) Rows(devices, from, to uint64) []cell.Cell {
	var cells []cell.Cell
	for device := range devices {
		for n := from; n < to; n++ {
			cells = append(cells, s(device, n)...)
		}
	}
	return Sort(cells)
}

// mix is a step of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Reading returns the time in milliseconds and the ten fields of a reading.
func Reading(device, n, periodMillis uint64) (millis uint64, fields []uint64) {
	b := mix(mix(device))
	h := mix(b ^ n)
	return 1_800_000_000_000 + n*periodMillis + b%periodMillis, []uint64{
		b & 15, n,
		b>>8&0xffffff + 250*n + h&127,
		b>>16&0x3fffffff + 40*n + h>>8&1023,
		b>>32&0x3fffffff + 55*n + h>>18&1023,
		h >> 28 & 127, h >> 35 & 0xffff % 360, 1000 - n/8%1000, 800 + h>>51&63, mix(h),
	}
}

const periodMillis = 20_000

func put(row []byte, qualifier string, millis uint64, value []byte) cell.Cell {
	return cell.Cell{
		Row: row, Family: []byte("r"), Qualifier: []byte(qualifier),
		Value: value, Timestamp: int64(millis) * 1000, Kind: cell.Put,
	}
}

func binaryKey(device, millis uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, device), millis)
}

// FleetEvery is Fleet with a given time between readings.
func FleetEvery(periodMillis uint64) Shape {
	return func(device, n uint64) []cell.Cell {
		millis, fields := Reading(device, n, periodMillis)
		value, _ := binary.Append(nil, binary.LittleEndian, fields)
		return []cell.Cell{put(binaryKey(device, millis), "v", millis, value)}
	}
}

// Fleet has binary keys, and one value of ten aligned numbers.
func Fleet(device, n uint64) []cell.Cell { return FleetEvery(periodMillis)(device, n) }

// Unaligned is Fleet with each field in no more bytes than it needs.
func Unaligned(device, n uint64) []cell.Cell {
	millis, fields := Reading(device, n, periodMillis)
	var value []byte
	for i, width := range []int{1, 4, 5, 4, 4, 1, 2, 2, 2, 8} {
		value = binary.LittleEndian.AppendUint64(value, fields[i])[:len(value)+width]
	}
	return []cell.Cell{put(binaryKey(device, millis)[5:], "v", millis, value)}
}

// Messy has text keys of uneven length, and five columns of which one is JSON.
func Messy(device, n uint64) []cell.Cell {
	millis, f := Reading(device, n, periodMillis)
	kind := []string{"van", "forklift", "long-haul-truck"}[mix(device)%3]
	row := fmt.Appendf(nil, "fleet/%s-%d#%d", kind, device*device, millis)
	return []cell.Cell{
		put(row, "detail", millis, fmt.Appendf(nil,
			`{"firmware":"1.%d","sequence":%d,"heading":%d,"fuel":%d,"temperature":%d}`, f[0], f[1], f[6], f[7], f[8])),
		put(row, "odometer", millis, binary.BigEndian.AppendUint64(nil, f[2])),
		put(row, "position", millis, fmt.Appendf(nil, "%.7f,%.7f", float64(f[3])/1e7, float64(f[4])/1e7)),
		put(row, "speed", millis, binary.BigEndian.AppendUint16(nil, uint16(f[5]))),
		put(row, "state", millis, []byte([]string{"idle", "moving", "unloading"}[f[9]%3])),
	}
}

// Noise has values of 1,000 bytes that cannot be compressed.
func Noise(device, n uint64) []cell.Cell {
	millis, fields := Reading(device, n, periodMillis)
	var value []byte
	for x := fields[9]; len(value) < 1000; x = mix(x) {
		value = binary.LittleEndian.AppendUint64(value, x)
	}
	return []cell.Cell{put(binaryKey(device, millis), "v", millis, value)}
}

// Shapes returns all the shapes by name.
func Shapes() map[string]Shape {
	return map[string]Shape{"fleet": Fleet, "unaligned": Unaligned, "messy": Messy, "noise": Noise}
}
