// Package cache provides a cache whose capacity is a total weight, for values that differ widely in size.
package cache

import "sync"

// Cache holds values in two generations of at most half its capacity each. When the current one is full, it replaces
// the previous one. A hit in the previous generation moves to the current one, and any other hit takes only a read lock.
// It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	capacity int

	mutex             sync.RWMutex
	current, previous map[Key]entry[Value]
	currentWeight     int
}

type entry[Value any] struct {
	value  Value
	weight int
}

// New returns an empty cache.
func New[Key comparable, Value any](capacity int) *Cache[Key, Value] {
	return &Cache[Key, Value]{capacity: capacity, current: map[Key]entry[Value]{}}
}

// Get returns the value of key, if it is cached.
func (c *Cache[Key, Value]) Get(key Key) (Value, bool) {
	c.mutex.RLock()
	found, isCurrent := c.current[key]
	isPrevious := false
	if !isCurrent {
		found, isPrevious = c.previous[key]
	}
	c.mutex.RUnlock()
	if isPrevious {
		c.Add(key, found.value, found.weight)
	}
	return found.value, isCurrent || isPrevious
}

// Add caches value under key.
func (c *Cache[Key, Value]) Add(key Key, value Value, weight int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.currentWeight += weight - c.current[key].weight; c.currentWeight > c.capacity/2 {
		c.previous, c.current, c.currentWeight = c.current, map[Key]entry[Value]{}, weight
	}
	c.current[key] = entry[Value]{value, weight}
}
