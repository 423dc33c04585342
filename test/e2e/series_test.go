package e2e

import (
	endian "encoding/binary"
	"fmt"
	"math/big"
	"strings"
	"testing"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

// B401.
func TestBugASeriesRoundsLargeIntegers(t *testing.T) {
	r := newRig(t, local.Options{Servers: 2})
	for i, c := range []struct{ encoding, values, want string }{
		{"text", "1000000000000001", "1000000000000001 1000000000000001 1000000000000001"},
		{"text", "9007199254740993", "9007199254740993 9007199254740993 9007199254740993"},
		{"text", "-9007199254740993 9007199254740999.0", "-9007199254740993 3 9007199254740999"},
		{"int64be", "1800000000000000003 1800000000000000001 1800000000000000011", "1800000000000000001 1800000000000000005 1800000000000000011"},
		{"int64le", "-9223372036854775808 -9223372036854775806", "-9223372036854775808 -9223372036854775807 -9223372036854775806"},
		{"int64le", "-9007199254740995 -9007199254740994 -9007199254740993", "-9007199254740995 -9007199254740994 -9007199254740993"},
		{"int64be", "9223372036854775807 1", "1 4611686018427387904 9223372036854775807"},
		{"uint64be", "18446744073709551615 18446744073709551613", "18446744073709551613 18446744073709551614 18446744073709551615"},
	} {
		var batch api.Batch
		for j, text := range strings.Fields(c.values) {
			n, _ := new(big.Int).SetString(text, 10)
			value := []byte(text)
			if order, ok := map[string]endian.AppendByteOrder{"be": endian.BigEndian, "le": endian.LittleEndian}[c.encoding[len(c.encoding)-2:]]; ok {
				value = order.AppendUint64(nil, uint64(n.Sign())*new(big.Int).Abs(n).Uint64())
			}
			for _, row := range []string{fmt.Sprint("0#", j), fmt.Sprint(3*j, "#")} { // In one tablet, and in several.
				batch.Add([]byte(row), api.Put("f", fmt.Append(nil, i), 1000, append([]byte("ab"), value...)))
			}
		}
		r.must(r.client.Table(rigTable).Write(r.ctx, &batch))
		column, want := fmt.Sprint("f:", i), strings.Fields(c.want)
		command := []string{"series", rigTable, "--cluster", r.ManifestPath(), "--bucket=1h", "--offset=2", "--column", column, "--encoding", c.encoding}
		table := strings.Fields(tern(t, command...).succeeds())
		equal(t, "the table of "+c.values, strings.Join(table[len(table)-3:], " "), c.want)
		answer := r.ask(following, rowsPath+"/series?bucket=1h&offset=2&column="+column+"&encoding="+c.encoding, "")
		r.wantAnswer(answer, 200, fmt.Sprintf(`"min":%s,"mean":%s,"max":%s}`, want[0], want[1], want[2]))
		equal(t, "the command's JSON", tern(t, append(command, "--json")...).succeeds(), answer.body)
	}
}
