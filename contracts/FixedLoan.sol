// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.27;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";

/// @notice The funds of the example loans: one fixed amount for each borrower.
/// @dev An example only: an unused address is CLEAN too, so a real loan also needs collateral or a history.
abstract contract FixedLoan is Ownable {
    uint256 public constant PRINCIPAL = 1 ether;

    mapping(address borrower => bool) public hasLoan;

    /// @dev With several chains, sweptHeight is that of the first.
    event Borrowed(address indexed borrower, uint64 sweptHeight);
    event Repaid(address indexed borrower);

    error LoanOutstanding();
    error WrongRepayment();

    function repay() external payable {
        require(hasLoan[msg.sender] && msg.value == PRINCIPAL, WrongRepayment());
        hasLoan[msg.sender] = false;
        emit Repaid(msg.sender);
    }

    function withdrawFunds(uint256 amount) external onlyOwner {
        Address.sendValue(payable(msg.sender), amount);
    }

    function _lendToCaller(uint64 sweptHeight) internal {
        require(!hasLoan[msg.sender], LoanOutstanding());
        hasLoan[msg.sender] = true;
        emit Borrowed(msg.sender, sweptHeight);
        Address.sendValue(payable(msg.sender), PRINCIPAL);
    }
}
