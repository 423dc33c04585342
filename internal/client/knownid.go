package client

import (
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
)

// KnownID returns the ID that a table had when it was last used, or zero. It makes no call.
func (c *Client) KnownID(table string) ids.Table {
	if m, ok := c.maps.Load(table); ok {
		return m.(*locate.Map).Table()
	}
	return 0
}
