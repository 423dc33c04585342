package bugs

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestAClientOutlastsStaleNames(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "servers-swap-addresses.sh")
}

func TestAWriteEndsSoonIfItsServerReturnsAtANewAddress(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "server-returns-at-a-new-address.sh")
}

func TestNodesOutlastStaleNamesOfStorageNodes(t *testing.T) {
	testkit.Slow(t)
	runScript(t, "stores-swap-addresses.sh")
}
