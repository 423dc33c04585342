package rowtext

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// The first lines of CSV. That of cells is as in an export.
const (
	CellHeader   = "key,family,qualifier,timestamp,value\n"
	BucketHeader = "time,count,min,mean,max,not_numbers\n"
)

// RowEnd follows the last AppendCellJSON of a row.
const RowEnd = "]}\n"

// AppendCellJSON appends a cell to a row's line of JSON. The first begins the line.
func AppendCellJSON(out []byte, c *cell.Cell, first bool) []byte {
	if first {
		out = append(AppendString(append(out, `{"key":"`...), c.Row), `","cells":[`...)
	} else {
		out = append(out, ',')
	}
	out = AppendString(append(out, `{"family":"`...), c.Family)
	out = AppendString(append(out, `","qualifier":"`...), c.Qualifier)
	out = strconv.AppendInt(append(out, `","timestamp":`...), c.Timestamp, 10)
	return append(AppendString(append(out, `,"value":"`...), c.Value), `"}`...)
}

// AppendString appends what stands between the quotation marks of a JSON string.
func AppendString(out, raw []byte) []byte {
	start := len(out)
	if out = keys.AppendEscaped(out, raw, `\\x`); bytes.IndexByte(raw, '"') >= 0 {
		out = append(out[:start], bytes.ReplaceAll(out[start:], []byte(`"`), []byte(`\"`))...)
	}
	return out
}

// AppendCellCSV appends a cell's line.
func AppendCellCSV(out []byte, c *cell.Cell) []byte {
	for _, raw := range [...][]byte{c.Row, c.Family, c.Qualifier} {
		out = append(AppendField(out, raw), ',')
	}
	out = append(AppendTimestamp(out, c.Timestamp), ',')
	return append(AppendField(out, c.Value), '\n')
}

var (
	// formula finds where a spreadsheet could begin one. Some split lines at semicolons, whatever the quotation marks say.
	formula      = regexp.MustCompile(`(^|;)[ "]*[-+=@]`)
	signedNumber = regexp.MustCompile(`^-(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
)

// AppendField appends a field of CSV. It writes as \xNN any character that could make text a formula.
func AppendField(out, raw []byte) []byte {
	start := len(out)
	out = keys.AppendEscaped(out, raw, `\x`)
	suspect := len(raw) > 0 && bytes.IndexByte([]byte(`-+=@ "`), raw[0]) >= 0 || bytes.IndexByte(raw, ';') >= 0
	if suspect && !signedNumber.Match(raw) {
		out = append(out[:start], formula.ReplaceAllFunc(out[start:], func(found []byte) []byte {
			last := len(found) - 1
			return fmt.Appendf(slices.Clip(found[:last]), `\x%02x`, found[last])
		})...)
	}
	if bytes.ContainsAny(raw, `",;`) {
		quoted := bytes.ReplaceAll(out[start:], []byte(`"`), []byte(`""`))
		out = append(append(append(out[:start], '"'), quoted...), '"')
	}
	return out
}

// Bucket is a line of a series.
type Bucket struct {
	Start             int64 // In microseconds.
	Count, NotNumbers int64
	Min, Mean, Max    float64
	// These are what those lack of an integer beyond 2^53.
	MinRest, MeanRest, MaxRest int64
}

// AppendJSON appends the bucket's line.
func (b *Bucket) AppendJSON(out []byte) []byte {
	out = b.appendFields(append(out, `{"time":"`...), `","count":`, `,"min":`, `,"mean":`, `,"max":`)
	if b.NotNumbers > 0 {
		out = strconv.AppendInt(append(out, `,"not_numbers":`...), b.NotNumbers, 10)
	}
	return append(out, "}\n"...)
}

// AppendCSV appends the bucket's line.
func (b *Bucket) AppendCSV(out []byte) []byte {
	out = append(b.appendFields(out, ",", ",", ",", ","), ',')
	return append(strconv.AppendInt(out, b.NotNumbers, 10), '\n')
}

func (b *Bucket) appendFields(out []byte, beforeCount, beforeMin, beforeMean, beforeMax string) []byte {
	out = time.UnixMicro(b.Start).UTC().AppendFormat(out, time.RFC3339Nano)
	out = strconv.AppendInt(append(out, beforeCount...), b.Count, 10)
	out = AppendNumber(append(out, beforeMin...), b.Min, b.MinRest)
	out = AppendNumber(append(out, beforeMean...), b.Mean, b.MeanRest)
	return AppendNumber(append(out, beforeMax...), b.Max, b.MaxRest)
}

// AppendNumber writes the integer x + rest in full, or else the fewest digits that give x back. It has an exponent only where JavaScript would.
func AppendNumber(out []byte, x float64, rest int64) []byte {
	switch size := math.Abs(x); {
	case size < 1<<53 && x == math.Trunc(x):
		return strconv.AppendInt(out, int64(x), 10)
	case size < 1e-6 || size > 1e21 || size == 1e21 && rest == 0:
		return strconv.AppendFloat(out, x, 'e', -1, 64)
	case size >= 1<<53:
		whole, _ := big.NewFloat(x).Int(nil)
		return whole.Add(whole, big.NewInt(rest)).Append(out, 10)
	}
	return strconv.AppendFloat(out, x, 'f', -1, 64)
}
