name: lender
description: No liquidation in any built-in protocol, and no bad debt in the Aave v3 main pool.
include: [never-liquidated]
clauses:
  - contracts:
      - "0x87870Bca3F3fD6335C3F4ce8392D69350B4fA4E2"
    events:
      - DeficitCreated(address indexed user, address indexed debtAsset, uint256 amount)
    slots: [user]
first_height: 0
min_bond: 1000
min_window: 1h
max_age: 2d
