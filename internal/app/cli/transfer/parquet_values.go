package transfer

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"
)

// julian1970 is the day from which the old timestamps of 96 bits count.
const julian1970 = 2440588

// valueWriter appends a value within a JSON string.
type valueWriter func([]byte, parquet.Value) []byte

// jsonOf returns how to write a type's values, or nil.
func jsonOf(t parquet.Type) valueWriter {
	switch l := logicalType(t).(type) {
	case *format.TimestampType:
		return func(out []byte, v parquet.Value) []byte {
			when, unit := timeOf(v.Int64(), l.Unit)
			if when.Year() < 0 || when.Year() > 9999 { // RFC 3339 has no such years, and a cell's timestamp may be any number.
				return append(strconv.AppendInt(out, v.Int64(), 10), unit...)
			}
			return appendInstant(out, when, l.IsAdjustedToUTC)
		}
	case *format.DateType:
		return func(out []byte, v parquet.Value) []byte {
			return time.Unix(int64(v.Int32())*24*3600, 0).UTC().AppendFormat(out, time.DateOnly)
		}
	case *format.TimeType:
		return func(out []byte, v parquet.Value) []byte {
			when, _ := timeOf(v.Int64(), l.Unit)
			return when.AppendFormat(fmt.Appendf(out, "%02d", when.Unix()/3600), ":04:05.999999999") // A day ends at 24:00.
		}
	case *format.Float16Type:
		return func(out []byte, v parquet.Value) []byte {
			return appendFloat(out, float64(float16.Frombits(binary.LittleEndian.Uint16(v.ByteArray())).Float32()), 32)
		}
	case *format.DecimalType:
		return func(out []byte, v parquet.Value) []byte { return appendDecimal(out, v, int(l.Scale)) }
	case *format.UUIDType:
		return func(out []byte, v parquet.Value) []byte {
			b := v.ByteArray()
			return fmt.Appendf(out, "%x-%x-%x-%x-%x", b[:4], b[4:6], b[6:8], b[8:10], b[10:])
		}
	case *format.IntType:
		if !l.IsSigned {
			return func(out []byte, v parquet.Value) []byte {
				return strconv.AppendUint(out, v.Uint64()&(math.MaxUint64>>(64-l.BitWidth)), 10)
			}
		}
	case *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
	case nil:
		if t.ConvertedType() != nil {
			return nil
		}
	default:
		return nil
	}
	return appendPlain
}

// asInDuckDB is for DuckDB's files, in which the largest date or timestamp stands for infinity.
// Other writers also mark a local time of day as UTC, but it does not.
func asInDuckDB(t parquet.Type, finite valueWriter) valueWriter {
	var infinity int64
	switch l := logicalType(t).(type) {
	case *format.TimeType:
		if l.IsAdjustedToUTC {
			return func(out []byte, v parquet.Value) []byte { return append(finite(out, v), 'Z') }
		}
		return finite
	case *format.TimestampType:
		infinity = math.MaxInt64
	case *format.DateType:
		infinity = math.MaxInt32
	default:
		return finite
	}
	return func(out []byte, v parquet.Value) []byte {
		switch v.Int64() {
		case infinity:
			return append(out, "infinity"...)
		case -infinity:
			return append(out, "-infinity"...)
		}
		return finite(out, v)
	}
}

func logicalType(t parquet.Type) format.LogicalTypeValue {
	if l := t.LogicalType(); l != nil {
		return l.Value
	}
	return nil
}

// appendAsItIs adds no escapes to a text. One that is not UTF-8 makes its line bad.
func appendAsItIs(out []byte, v parquet.Value) []byte {
	if !utf8.Valid(v.ByteArray()) {
		return append(out, 0xff)
	}
	from := len(out)
	out, _ = jsontext.AppendQuote(out, v.ByteArray()) // It is UTF-8.
	return append(out[:from], out[from+1:len(out)-1]...)
}

// appendPlain goes by a value's physical type.
func appendPlain(out []byte, v parquet.Value) []byte {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(out, v.Boolean())
	case parquet.Int32:
		return strconv.AppendInt(out, int64(v.Int32()), 10)
	case parquet.Int64:
		return strconv.AppendInt(out, v.Int64(), 10)
	case parquet.Int96: // Spark means UTC by these, and Impala the local time.
		n := v.Int96()
		return appendInstant(out, time.Unix((int64(n[2])-julian1970)*24*3600, n.Int64()).UTC(), false)
	case parquet.Float:
		return appendFloat(out, float64(v.Float()), 32)
	case parquet.Double:
		return appendFloat(out, v.Double(), 64)
	}
	return appendString(out, v.ByteArray())
}

// appendFloat writes the fewest digits that give the number back, as JSON's writers do.
func appendFloat(out []byte, f float64, bits int) []byte {
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(out, f, 'e', -1, bits)
	}
	return strconv.AppendFloat(out, f, 'f', -1, bits)
}

func timeOf(n int64, unit format.TimeUnit) (_ time.Time, unitName string) {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli(n).UTC(), "ms"
	case *format.MicroSeconds:
		return time.UnixMicro(n).UTC(), "us"
	}
	return time.Unix(0, n).UTC(), "ns"
}

func appendInstant(out []byte, t time.Time, utc bool) []byte {
	if out = t.AppendFormat(out, time.RFC3339Nano); !utc {
		return out[:len(out)-len("Z")]
	}
	return out
}

func appendDecimal(out []byte, v parquet.Value, scale int) []byte {
	var text string
	switch v.Kind() {
	case parquet.Int32:
		text = strconv.Itoa(int(v.Int32()))
	case parquet.Int64:
		text = strconv.FormatInt(v.Int64(), 10)
	default:
		var n big.Int
		if b := v.ByteArray(); n.SetBytes(b).Sign() > 0 && b[0] >= 0x80 { // Two's complement.
			n.Sub(&n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
		}
		text = n.String()
	}
	digits, negative := strings.CutPrefix(text, "-")
	if negative {
		out = append(out, '-')
	}
	digits = strings.Repeat("0", max(0, scale+1-len(digits))) + digits
	if out = append(out, digits[:len(digits)-scale]...); scale > 0 {
		out = append(append(out, '.'), digits[len(digits)-scale:]...)
	}
	return out
}
